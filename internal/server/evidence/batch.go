package evidence

import pb "github.com/pilgrim-cloud/declog/proto/declog/v1"

// RetrievePacked is Retrieve without the unpacking.
func (s *Service) RetrievePacked(entry *pb.Entry, done func(packed []byte, err error)) {
	s.retrievePacked(s.getDecidedEncoding(entry), done)
}

// UnpackManifest is Unpack without the contents. It is safe for concurrent use.
func (s *Service) UnpackManifest(data, manifestDigest []byte) (_ *pb.Manifest, err error) {
	if isSalted(data) {
		if data, _, err = removeSalt(data); err != nil {
			return nil, err
		}
	}
	packed, err := parsePacked(data)
	if err != nil {
		return nil, err
	}
	return s.codec.verifyManifest(packed, manifestDigest)
}
