package consensus

import (
	"io/fs"
	"os"
	"path"
)

// copyTree copies what the links in a folder lead to, where [os.CopyFS] would copy the links.
// So nothing that is written to the copy can reach the original.
func copyTree(to, from string) error { return os.CopyFS(to, linksFollowed{os.DirFS(from)}) }

// linksFollowed lists each link as its target.
type linksFollowed struct{ fs.FS }

func (l linksFollowed) ReadDir(dir string) (followed []fs.DirEntry, _ error) {
	entries, err := fs.ReadDir(l.FS, dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Name() == lostAndFound {
			continue
		}
		target, err := fs.Stat(l.FS, path.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		followed = append(followed, fs.FileInfoToDirEntry(target))
	}
	return followed, nil
}
