package client

import (
	"fmt"
	"unicode/utf8"
)

// checkText refuses text that json.Marshal would alter. It replaces bytes that are not UTF-8, so
// one name would become another.
func checkText(what string, texts []string) error {
	for _, text := range texts {
		if !utf8.ValidString(text) {
			return fmt.Errorf("the %s has text that is not UTF-8: %.60q", what, text)
		}
	}
	return nil
}

// checkText is [checkText] for every string that the caller chose.
func (c Change) checkText() error {
	texts := []string{c.ID}
	err := checkText("change", texts)
	for i := 0; i < len(c.Ops) && err == nil; i++ {
		texts = c.Ops[i].appendTexts(texts[:0])
		err = checkText("change", texts)
	}
	return err
}

func (o *Op) appendTexts(texts []string) []string {
	texts = append(o.Segment.appendTexts(texts), o.From, o.To, o.Server, o.Address)
	texts = append(texts, o.Drop...)
	for i := range o.Add {
		texts = o.Add[i].appendTexts(texts)
	}
	for _, label := range [...]*string{o.Zone, o.Tier} {
		if label != nil {
			texts = append(texts, *label)
		}
	}
	for key := range o.Samples {
		texts = append(texts, key)
	}
	for key, value := range o.Settings {
		texts = append(texts, key, value)
	}
	return texts
}

func (s *Segment) appendTexts(texts []string) []string {
	texts = append(texts, s.Table, s.Name, s.Content, s.URI, s.Key)
	return append(append(texts, s.Replicas...), s.Offline...)
}
