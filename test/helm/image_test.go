package helm

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func TestTheImageIsBuiltFromEveryFolderThatTheProgramsNeed(t *testing.T) {
	read := func(name string) string {
		text, err := os.ReadFile("../../" + name)
		must(t, err)
		return string(text)
	}
	packages, err := exec.Command("go", "list", "-deps", "../../cmd/tidemark", "../../cmd/tidemark-sql").Output()
	must(t, err)
	folders := regexp.MustCompile(`(?m)^github.com/tidemark/tidemark/(\w+)`).FindAllSubmatch(packages, -1)
	if len(folders) == 0 {
		t.Fatalf("the program's packages are %s", packages)
	}
	for _, folder := range folders {
		if !strings.Contains(read(".dockerignore"), "\n!"+string(folder[1])+"\n") {
			t.Errorf(".dockerignore leaves out %s", folder[1])
		}
	}
	if version := regexp.MustCompile(`(?m)^go (\d+\.\d+)`).FindStringSubmatch(read("go.mod"))[1]; !strings.Contains(read("Dockerfile"), "golang:"+version+"-") {
		t.Errorf("the Dockerfile does not build with Go %s", version)
	}
}
