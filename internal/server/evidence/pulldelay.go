package evidence

import "time"

// GetPullDelay returns the time that the fastest peer currently needs to answer a pull, or 0.
func (s *Service) GetPullDelay() time.Duration { return s.pulls.GetResponseTime() }
