package node

func readStolenTime() (stolenSeconds, totalSeconds float64) { return 0, 0 }
