package containment

import (
	"regexp"
	"strconv"
	"strings"
)

// storeKinds is the set of the kinds of store that a name can refer to.
type storeKinds uint16

const (
	localStore storeKinds = 1 << iota
	hdfsStore
	// webHDFSStore is HDFS under a name that an HTTP URL can equal, unlike an absolute path.
	webHDFSStore
	dbfsStore
	s3Store
	googleStore
	azureStore
	databaseStore
	otherStore

	fileStores   = localStore | hdfsStore | dbfsStore
	objectStores = s3Store | googleStore | azureStore
	hadoopStores = hdfsStore | webHDFSStore
	remoteStores = fileStores | otherStore
	allStores    = ^storeKinds(0)
)

// kindsByScheme only separates names: a URL with an unlisted scheme can refer to any store.
var kindsByScheme = map[string]storeKinds{
	"file": localStore, "dbfs": dbfsStore, "hdfs": hadoopStores, "webhdfs": hadoopStores, "swebhdfs": hadoopStores, "viewfs": hadoopStores,
	"s3": s3Store, "s3a": s3Store, "s3n": s3Store, "gs": googleStore, "gcs": googleStore,
	"az": azureStore, "abfs": azureStore, "abfss": azureStore, "wasb": azureStore, "wasbs": azureStore,
	"postgres": databaseStore, "postgresql": databaseStore, "mysql": databaseStore, "mongodb": databaseStore, "redis": databaseStore,
	"sftp": remoteStores, "scp": remoteStores, "ssh": remoteStores, "rsync": remoteStores, "ftp": remoteStores, "nfs": remoteStores, "smb": remoteStores,
	"http": allStores &^ fileStores, "https": allStores &^ fileStores,
}

// addressForm states what is known about the path of a storeAddress.
type addressForm uint8

const (
	// unknownForm can have the resource's name at any position.
	unknownForm addressForm = iota
	// endpointForm is parsedForm, unless its host serves another store under a path prefix.
	endpointForm
	// parsedForm has a path that begins at the root of its host or kind of store.
	parsedForm
)

const (
	relativeNotation   = "relative"
	remotePathNotation = "host:/path"
	httpNotation       = "http://"
)

var (
	driverPattern       = regexp.MustCompile(`^(?:jdbc:)?(postgres|postgresql|mysql|mongodb|redis)(?:\+[a-z0-9]+)?://`)
	remoteUserPattern   = regexp.MustCompile(`^[a-z0-9._-]+@([a-z0-9._-]+:/)`)
	schemePattern       = regexp.MustCompile(`^([a-z0-9][a-z0-9._+-]*):`)
	bucketPrefixPattern = regexp.MustCompile(`^(arn:[^:]*:s3:::|buckets?/|(//storage\.googleapis\.com/)?projects/_/buckets/)`)
	azureAccountPattern = regexp.MustCompile(`/providers/microsoft\.storage/storageaccounts/([a-z0-9]+)(?:/[a-z]+services/default(?:/(?:containers|shares)/([^?]*))?)?/?(?:\?.*)?$`)
	// hierarchyPattern matches the notations in which a cloud gives each resource one name.
	hierarchyPattern = regexp.MustCompile(`^(arn:|/?subscriptions/|/?projects/)`)
	// relativePattern captures the first segment. A later one can have the colons of a timestamp.
	relativePattern  = regexp.MustCompile(`^([^/:@;=?#]*)(/(?:[^:;?#]|[0-9]:[0-9])*)?$`)
	authorityPattern = regexp.MustCompile(`(?s)^(?:(.*)@)?(.*?)\.*(?::([0-9]*))?$`)
	plainHostPattern = regexp.MustCompile(`^[a-z0-9._-]*$`)
	// bucketHostPattern captures the bucket, which is empty if the path has it, and the host of S3, which is empty for Cloud Storage.
	bucketHostPattern = regexp.MustCompile(`^(?:(.+)\.)?(?:(s3(?:[.-].*)?\.amazonaws\.com(?:\.cn)?)|storage\.googleapis\.com|storage\.cloud\.google\.com)$`)
	cloudHostPattern  = regexp.MustCompile(`(^|\.)(amazonaws|amazon|googleapis|google|azure|windows)\.(com|net)(\.cn)?$`)
	googleAPIPattern  = regexp.MustCompile(`^(storage|download|upload|batch|projects|v[0-9].*)$`)
)

// storeAddress is the parsed name of a resource.
type storeAddress struct {
	kinds storeKinds
	// isListedStore is set if the notation is that of particular kinds of store, rather than of a transport or of any name.
	isListedStore bool
	form          addressForm
	// notation is equal for two names whose paths are comparable in any form. It can be empty.
	notation string
	scheme   string
	// host is empty if the name implies it. A bucket is the first element of path.
	host string
	port uint64
	path []string
	// literal and words hold the segments and the words of the whole name.
	literal []string
	words   map[string]bool
}

// parseAddress takes a result of foldName.
func parseAddress(name string) storeAddress {
	plainName := remoteUserPattern.ReplaceAllString(driverPattern.ReplaceAllString(strings.ReplaceAll(name, `\`, "/"), "$1://"), "$1")
	address := parseNotation(plainName)
	if address.kinds&localStore != 0 && address.host == "" && len(address.path) > 0 && address.path[0] == "dbfs" {
		address.kinds, address.path = address.kinds|dbfsStore, address.path[1:]
	}
	address.literal, address.words = splitSegments(plainName), map[string]bool{}
	for _, word := range listWords(splitSegments(name)...) {
		address.words[word] = true
	}
	return address
}

func parseNotation(name string) storeAddress {
	if prefix := bucketPrefixPattern.FindString(name); prefix != "" {
		address := storeAddress{kinds: objectStores, isListedStore: true, form: parsedForm, path: splitSegments(name[len(prefix):])}
		if strings.HasPrefix(prefix, "arn:") {
			address.kinds = s3Store
		}
		return address
	}
	if match := azureAccountPattern.FindStringSubmatch(name); match != nil {
		return storeAddress{kinds: azureStore, isListedStore: true, form: parsedForm, host: match[1], path: splitSegments(match[2])}
	}
	address := storeAddress{kinds: allStores, path: splitSegments(name)}
	if prefix := hierarchyPattern.FindString(name); prefix != "" {
		address.notation = strings.Trim(prefix, "/")
		if prefix == "arn:" && len(address.path) > 2 && !strings.HasPrefix(address.path[2], "s3") {
			address.kinds &^= objectStores
		}
		return address
	}
	if match := schemePattern.FindStringSubmatch(name); match != nil {
		if rest := name[len(match[0]):]; strings.HasPrefix(rest, "/") || kindsByScheme[match[1]] != 0 {
			return parseURL(match[1], rest)
		}
	}
	switch match := relativePattern.FindStringSubmatch(name); {
	case strings.HasPrefix(name, "//"):
		return parseURL("", name)
	case strings.HasPrefix(name, "/"):
		address.kinds, address.isListedStore, address.form = fileStores, true, parsedForm
	case match != nil && cloudHostPattern.MatchString(match[1]):
		return parseURL("", "//"+name)
	case match != nil && kindsByScheme[match[1]] == 0:
		if address.notation = relativeNotation; !strings.Contains(match[1], ".") {
			address.form = parsedForm
		}
	}
	return address
}

// parseURL takes the parts before and after the first colon. scheme is empty for the form //HOST/PATH.
func parseURL(scheme, rest string) storeAddress {
	kinds, isListed := kindsByScheme[scheme]
	address := storeAddress{kinds: kinds, isListedStore: isListed && kinds&otherStore == 0, form: parsedForm, scheme: scheme}
	if !isListed {
		address.kinds = allStores
	}
	if scheme != "" && kinds != s3Store && kinds != googleStore {
		rest = rest[:strings.IndexAny(rest+"?", "?#")]
	}
	if scheme == "http" || scheme == "https" {
		address.notation, address.form, rest = httpNotation, endpointForm, "//"+strings.TrimLeft(rest, "/")
	}
	switch afterSlashes, hasAuthority := strings.CutPrefix(rest, "//"); {
	case len(scheme) == 1 && !hasAuthority: // A drive letter.
		address.kinds, address.isListedStore, address.scheme, address.path = localStore, true, "file", splitSegments(scheme+rest)
	case hasAuthority:
		authority, path, _ := strings.Cut(afterSlashes, "/")
		address.path = splitSegments(path)
		address.setAuthority(authority)
	case isListed:
		if address.path = splitSegments(rest); !strings.HasPrefix(rest, "/") { // rest can begin with a host or another URL.
			address.form = unknownForm
		}
	default:
		address.notation, address.host, address.path = remotePathNotation, strings.TrimRight(scheme, "."), splitSegments(rest)
	}
	return address
}

// setAuthority takes the part USER@HOST:PORT of a URL. a.path must be set.
func (a *storeAddress) setAuthority(authority string) {
	match := authorityPattern.FindStringSubmatch(authority)
	user, host, bucket := match[1], strings.Join(splitSegments(match[2]), ":"), ""
	a.port, _ = strconv.ParseUint(match[3], 10, 16) // 0 stands for a missing port.
	bucketHost := bucketHostPattern.FindStringSubmatch(host)
	isGoogleAPI := bucketHost != nil && bucketHost[1] == "" && bucketHost[2] == "" && len(a.path) > 0 && googleAPIPattern.MatchString(a.path[0])
	switch account, _, _ := strings.Cut(host, "."); {
	case bucketHost != nil && !isGoogleAPI && !strings.Contains(bucketHost[2], "control") && !strings.Contains(bucketHost[2], ".vpce"):
		if bucket = bucketHost[1]; bucketHost[2] != "" {
			a.setProvider(s3Store)
		} else {
			a.setProvider(googleStore)
		}
	case strings.HasSuffix(host, ".core.windows.net") || a.kinds == azureStore && user != "":
		a.setProvider(azureStore)
		a.host, bucket = strings.TrimSuffix(account, "-secondary"), user
	case a.kinds&^objectStores == 0:
		if bucket = host; match[3] != "" { // It is an endpoint instead of a bucket.
			a.form = unknownForm
		}
	case !plainHostPattern.MatchString(host):
		a.host, a.form = host, unknownForm
	case cloudHostPattern.MatchString(host) && a.kinds&objectStores != 0:
		if a.host, a.form, a.notation = host, unknownForm, "//"+host; a.scheme != "" { // The first two segments select an API.
			a.notation += "/" + strings.Join(a.path[:min(len(a.path), 2)], "/")
		}
	default:
		if a.host = host; a.kinds == allStores && authority != account {
			a.form = endpointForm
		}
	}
	a.path = append(splitSegments(bucket), a.path...)
}

// setProvider records that the host belongs to this kind of store, whatever the scheme.
func (a *storeAddress) setProvider(kind storeKinds) {
	if a.isListedStore {
		kind |= a.kinds
	}
	a.kinds, a.isListedStore, a.form, a.notation = kind, true, parsedForm, ""
}

func (a storeAddress) listSegments() []string { return append(splitSegments(a.host), a.path...) }

func (a storeAddress) getHostLabel() string {
	label, _, _ := strings.Cut(a.host, ".")
	return label
}
