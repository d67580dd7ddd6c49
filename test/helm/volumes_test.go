package helm

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
)

func (c *control) configMap(name string) (map[string]string, error) {
	var found struct{ Data map[string]string }
	err := c.call(http.MethodGet, core+"/configmaps/"+name, nil, &found)
	return found.Data, err
}

func (c *control) secret(name string) (map[string][]byte, error) {
	var found struct{ Data map[string][]byte }
	err := c.call(http.MethodGet, core+"/secrets/"+name, nil, &found)
	return found.Data, err
}

type item struct{ Key, Path string }

type volume struct {
	Name                  string
	PersistentVolumeClaim *struct{ ClaimName string }
	EmptyDir              *struct{}
	Secret                *struct {
		SecretName string
		Items      []item
	}
	Projected *struct {
		Sources []struct {
			ServiceAccountToken *item
			ConfigMap           *struct {
				Name  string
				Items []item
			}
			DownwardAPI *struct{ Items []item }
		}
	}
}

// mount returns a folder with a volume's content. A claim's lasts as long as that claim.
func (k *kubelet) mount(p pod, name string) (string, error) {
	v := p.Spec.Volumes[slices.IndexFunc(p.Spec.Volumes, func(v volume) bool { return v.Name == name })]
	if v.PersistentVolumeClaim != nil {
		var claim struct{ Metadata metadata }
		if err := k.call(http.MethodGet, core+"/persistentvolumeclaims/"+v.PersistentVolumeClaim.ClaimName, nil, &claim); err != nil {
			return "", err
		}
		dir := k.path("data", claim.Metadata.UID)
		return dir, os.MkdirAll(dir, 0o700)
	}
	files, err := k.filesOf(p, v)
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(k.path("data"), name)
	for path, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, path), []byte(content), 0o600))
	}
	return dir, err
}

func (k *kubelet) filesOf(p pod, v volume) (files map[string]string, err error) {
	files = map[string]string{}
	if v.EmptyDir != nil {
		return files, nil
	}
	if v.Secret != nil {
		data, err := k.secret(v.Secret.SecretName)
		for _, item := range v.Secret.Items {
			files[item.Path] = string(data[item.Key])
		}
		return files, err
	}
	for _, source := range v.Projected.Sources {
		switch {
		case source.ServiceAccountToken != nil:
			var request struct{ Status struct{ Token string } }
			err = errors.Join(err, k.call(http.MethodPost, core+"/serviceaccounts/"+p.Spec.ServiceAccountName+"/token", object{"spec": object{}}, &request))
			files[source.ServiceAccountToken.Path] = request.Status.Token
		case source.ConfigMap != nil:
			data, failure := k.configMap(source.ConfigMap.Name)
			err = errors.Join(err, failure)
			files[source.ConfigMap.Items[0].Path] = data[source.ConfigMap.Items[0].Key]
		case source.DownwardAPI != nil:
			files[source.DownwardAPI.Items[0].Path] = namespace
		}
	}
	return files, err
}
