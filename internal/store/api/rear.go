package api

import "github.com/tidemark/tidemark/internal/store/write/intake"

// rear tells another member how far behind the routers are that it cannot see itself.
func (a *API) rear(c call) error {
	wanted, err := c.requiredVersion("wanted")
	if err != nil {
		return err
	}
	notice, err := c.version(intake.NoticeParam)
	if err != nil {
		return err
	}
	if notice != nil {
		a.Intake.TakeNotice(*notice)
	}
	return c.reply(a.Feed.Rear(c.query.Get("except"), wanted))
}

// account tells another member the highest version that this one may have acknowledged.
func (a *API) account(c call) error {
	account, err := a.Intake.Account()
	if c.query.Has(intake.ForAllParam) {
		account, err = a.Intake.AccountForAll(c.Context())
	}
	if err != nil {
		return err
	}
	return c.reply(account)
}
