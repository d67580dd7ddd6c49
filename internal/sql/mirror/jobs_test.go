package mirror

import "testing"

func TestNothingIsRemovedBesideAJobsMarker(t *testing.T) {
	for _, marker := range []string{"_temporary", "dt=1/_temporary", ".spark-staging-5d1c", "dt=1/.hive-staging_hive_1", "__magic_job-1"} {
		p, folder := newPass(t)
		folder.write("dt=1/a.parquet", 1)
		folder.write("dt=2/_temporary/0/a.parquet", 10)
		p.want(t, 1)
		folder.remove("dt=1/a.parquet")
		folder.write(marker+"/0/a.parquet", 1)
		p.wantHeld(t, marker)
		folder.remove(marker)
		p.want(t, 0)
	}
}

func TestNothingIsAddedBesideAJobsMarkerUnlessFilesOnlyCome(t *testing.T) {
	p, folder := newPass(t)
	folder.write("dt=1/a.parquet", 1)
	folder.write("_temporary/0/b.parquet", 10)
	p.wantHeld(t, "_temporary")
	folder.move("_temporary", "_ended")
	p.want(t, 1)
	folder.move("_ended", "_temporary")
	p.want(t, 1)
	folder.move("_temporary/0/b.parquet", "dt=1/b.parquet")
	p.wantHeld(t, "_temporary")
	p.cfg.AppendOnly = Tables{"t"}
	p.want(t, 11)
}
