package justification

import (
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file implements mayContain. It decides which votes are valid, so a change needs a new protocol version. It uses no Unicode table.

// storeKinds is the set of the kinds of store that a name can refer to.
type storeKinds uint8

const (
	localStore storeKinds = 1 << iota
	hdfsStore
	dbfsStore
	s3Store
	googleStore
	azureStore
	databaseStore
	otherStore

	fileStores   = localStore | hdfsStore | dbfsStore
	objectStores = s3Store | googleStore | azureStore
	allStores    = ^storeKinds(0)
)

// kindsByScheme only separates names: a URL with an unlisted scheme can refer to any store but a database.
var kindsByScheme = map[string]storeKinds{
	"file": localStore, "dbfs": dbfsStore, "hdfs": hdfsStore, "webhdfs": hdfsStore, "swebhdfs": hdfsStore, "viewfs": hdfsStore,
	"s3": s3Store, "s3a": s3Store, "s3n": s3Store, "gs": googleStore, "gcs": googleStore,
	"az": azureStore, "abfs": azureStore, "abfss": azureStore, "wasb": azureStore, "wasbs": azureStore,
	"postgres": databaseStore, "postgresql": databaseStore, "mysql": databaseStore, "mongodb": databaseStore, "redis": databaseStore,
	"http": allStores &^ fileStores, "https": allStores &^ fileStores,
}

var (
	schemePattern       = regexp.MustCompile(`^([a-z][a-z0-9.+-]*):`)
	bucketPrefixPattern = regexp.MustCompile(`^(arn:[^:]*:s3:::|buckets?/|(//storage\.googleapis\.com/)?projects/_/buckets/)`)
	virtualHostPattern  = regexp.MustCompile(`^(.+)\.(s3[.-].*amazonaws\.com(\.cn)?|storage\.googleapis\.com)$`)
	authorityPattern    = regexp.MustCompile(`(?s)^(?:(.*)@)?(.*?)\.*(?::([0-9]*))?$`)
	escapePattern       = regexp.MustCompile(`%[0-9a-f]{2}`)
)

// storeAddress is the parsed name of a resource.
type storeAddress struct {
	// kinds is empty for the form HOST:/PATH, which is also a URL with the unlisted scheme HOST.
	kinds  storeKinds
	scheme string
	// host is empty if the name implies it. A bucket is the first element of path.
	host string
	port uint64
	path []string
}

// mayContain reports whether inner can name the resource outer or a part of it, in the same notation or in another.
func mayContain(outer, inner string) bool {
	outer, inner = foldName(outer), foldName(inner)
	a, b := parseAddress(outer), parseAddress(inner)
	outerSegments, innerSegments := splitSegments(outer), splitSegments(inner)
	if len(outerSegments) > 0 && hasPrefixSegments(innerSegments, outerSegments) ||
		a.kinds == 0 && hasPrefixSegments(b.listSegments(), outerSegments) || b.kinds == 0 && a.host != "" && hasPrefixSegments(innerSegments, a.listSegments()) {
		return true
	}
	if isSameScheme := a.scheme != "" && a.scheme == b.scheme; !isSameScheme && a.kinds&b.kinds == 0 || isSameScheme && a.port != 0 && b.port != 0 && a.port != b.port {
		return false
	}
	return hasPrefixSegments(b.listSegments(), a.listSegments()) ||
		(a.mayImplyHostOf(b) || b.mayImplyHostOf(a)) && len(a.path) > 0 && hasPrefixSegments(b.path, a.path)
}

// foldName converts ASCII letters to lowercase, and removes spaces and the characters below them.
func foldName(name string) string {
	return strings.Join(strings.FieldsFunc(lowerASCII(name), func(character rune) bool { return character <= ' ' }), "")
}

// splitSegments decodes percent escapes, and omits empty segments and trailing dots.
func splitSegments(text string) (segments []string) {
	text = foldName(escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		decoded, _ := url.PathUnescape(escape) // escapePattern matches only valid escapes.
		return decoded
	}))
	for segment := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune(`/\:@?#;`, character) }) {
		if segment = strings.TrimRight(segment, "."); segment != "" {
			segments = append(segments, segment)
		}
	}
	return segments
}

func hasPrefixSegments(segments, prefix []string) bool {
	return len(prefix) <= len(segments) && slices.Equal(segments[:len(prefix)], prefix)
}

// parseAddress takes a result of foldName.
func parseAddress(name string) storeAddress {
	if prefix := bucketPrefixPattern.FindString(name); prefix != "" {
		address := storeAddress{kinds: objectStores | otherStore, path: splitSegments(name[len(prefix):])}
		if strings.HasPrefix(prefix, "arn:") {
			address.kinds = s3Store
		}
		return address
	}
	address := storeAddress{kinds: allStores}
	if match := schemePattern.FindStringSubmatch(name); match != nil {
		rest := name[len(match[0]):]
		if kinds, isListed := kindsByScheme[match[1]]; isListed {
			address, name = storeAddress{kinds: kinds, scheme: match[1]}, rest
		} else if strings.HasPrefix(rest, "//") {
			address, name = storeAddress{kinds: allStores &^ databaseStore, scheme: match[1]}, rest
		} else if strings.HasPrefix(rest, "/") {
			address, name = storeAddress{scheme: match[1]}, rest
		}
	}
	if address.scheme != "" && address.kinds != s3Store && address.kinds != googleStore {
		name = name[:strings.IndexAny(name+"?", "?#")]
	}
	if rest, hasAuthority := strings.CutPrefix(name, "//"); hasAuthority {
		authority, path, _ := strings.Cut(rest, "/")
		address.path = splitSegments(path)
		address.setAuthority(authority)
	} else if address.path = splitSegments(name); address.scheme == "" && strings.HasPrefix(name, "/") {
		address.kinds = fileStores
	}
	if address.kinds&localStore != 0 && address.host == "" && len(address.path) > 1 && address.path[0] == "dbfs" {
		address.kinds, address.path = address.kinds|dbfsStore, address.path[1:]
	}
	return address
}

// setAuthority takes the part USER@HOST:PORT of a URL. a.path must be set.
func (a *storeAddress) setAuthority(authority string) {
	match := authorityPattern.FindStringSubmatch(authority)
	user, host, bucket := match[1], strings.Join(splitSegments(match[2]), ":"), ""
	a.port, _ = strconv.ParseUint(match[3], 10, 16) // 0 stands for a missing port.
	if virtualHost := virtualHostPattern.FindStringSubmatch(host); virtualHost != nil {
		bucket = virtualHost[1]
	} else if account, _, _ := strings.Cut(host, "."); strings.HasSuffix(host, ".core.windows.net") || a.kinds == azureStore && user != "" {
		a.host, bucket = account, user
	} else if a.kinds != 0 && a.kinds&^objectStores == 0 {
		bucket = host
	} else {
		a.host = host
	}
	a.path = append(splitSegments(bucket), a.path...)
}

func (a storeAddress) listSegments() []string { return append(splitSegments(a.host), a.path...) }

// mayImplyHostOf reports whether a has no host, and the path of other can have the same root as that of a.
func (a storeAddress) mayImplyHostOf(other storeAddress) bool {
	_, isListed := kindsByScheme[other.scheme]
	return a.host == "" && (isListed && a.kinds != allStores || other.scheme == "" || other.scheme == a.scheme)
}
