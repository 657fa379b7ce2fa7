version: "2"
run:
  build-tags:
    - integration
    - knownbugs
    - mutation
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocritic
    - misspell
    - nolintlint
    - unconvert
    - usestdlibvars
  settings:
    # Each layer lists the packages of this module that it may import. An entry is a prefix, unless it ends with $.
    # Tests, and their helper packages named *test, may import anything.
    depguard:
      rules:
        # A verifier needs no client and no validator.
        formats:
          files:
            - "${config-path}/{bundle,genesis,governance,justification,keystore,policy,proto,signing,validatorset,verify}/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: &module
            - { pkg: github.com/pilgrim-cloud/declog, desc: .golangci.yml does not permit it in this layer }
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/durable
            - github.com/pilgrim-cloud/declog/internal/legacy/predicates/
            - github.com/pilgrim-cloud/declog/internal/protocol/ballot
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        utilities:
          files:
            - "${config-path}/internal/{clock,durable,logqueue,protoenum,rawproto,s3credentials,textfile,tomlfile,version,restrictiontext,resumable,runloop,secrets,simconfig}/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/internal/clock
            - github.com/pilgrim-cloud/declog/internal/durable
            - github.com/pilgrim-cloud/declog/internal/operator/domains
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/judge$
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
        judge:
          files:
            - "${config-path}/judge/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/internal/net/identity
            - github.com/pilgrim-cloud/declog/internal/net/retryafter
            - github.com/pilgrim-cloud/declog/internal/net/rpc
            - github.com/pilgrim-cloud/declog/internal/operator/domains
            - github.com/pilgrim-cloud/declog/internal/protocol/probe
            - github.com/pilgrim-cloud/declog/internal/restrictiontext
            - github.com/pilgrim-cloud/declog/internal/resumable
            - github.com/pilgrim-cloud/declog/internal/simconfig
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/judge$
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
        # The protocol does no I/O, so its list also covers the standard library and other modules.
        protocol:
          files:
            - "${config-path}/internal/protocol/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: strict
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/legacy/ballot
            - github.com/pilgrim-cloud/declog/internal/legacy/ledger
            - github.com/pilgrim-cloud/declog/internal/legacy/rules
            - github.com/pilgrim-cloud/declog/internal/net/wire
            - github.com/pilgrim-cloud/declog/internal/protocol/
            - github.com/pilgrim-cloud/declog/judge$
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
            - bytes
            - cmp
            - container/
            - crypto/sha256
            - encoding/binary
            - errors
            - fmt
            - hash/
            - iter
            - log/slog
            - maps
            - math
            - slices
            - sort
            - strconv
            - strings
            - sync
            - time
            - unicode
            - unsafe
            - github.com/cespare/xxhash
            - github.com/klauspost/compress
            - github.com/transparency-dev/merkle
            - google.golang.org/protobuf
        # The frozen code must not follow changes of the current ledger.
        legacy:
          files:
            - "${config-path}/internal/legacy/**"
            - "!${config-path}/internal/legacy/store/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/legacy/ballot
            - github.com/pilgrim-cloud/declog/internal/legacy/ledger
            - github.com/pilgrim-cloud/declog/internal/legacy/rules
            - github.com/pilgrim-cloud/declog/internal/legacy/schema
            - github.com/pilgrim-cloud/declog/internal/legacy/version1
            - github.com/pilgrim-cloud/declog/internal/net/wire
            - github.com/pilgrim-cloud/declog/internal/protocol/drift
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        net:
          files:
            - "${config-path}/internal/net/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/internal/clock
            - github.com/pilgrim-cloud/declog/internal/net/
            - github.com/pilgrim-cloud/declog/internal/protocol/consensus
            - github.com/pilgrim-cloud/declog/internal/runloop
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
        store:
          files:
            - "${config-path}/internal/store/**"
            - "${config-path}/internal/legacy/store/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/legacy/rules
            - github.com/pilgrim-cloud/declog/internal/legacy/store/
            - github.com/pilgrim-cloud/declog/internal/net/hedge
            - github.com/pilgrim-cloud/declog/internal/net/readquota
            - github.com/pilgrim-cloud/declog/internal/net/wire
            - github.com/pilgrim-cloud/declog/internal/protocol/
            - github.com/pilgrim-cloud/declog/internal/runloop
            - github.com/pilgrim-cloud/declog/internal/s3credentials
            - github.com/pilgrim-cloud/declog/internal/store/
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        # A validator is no client. Faults and simulated judges come in through node.Config.
        server:
          files:
            - "${config-path}/internal/server/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/clock
            - github.com/pilgrim-cloud/declog/internal/durable
            - github.com/pilgrim-cloud/declog/internal/legacy/store/
            - github.com/pilgrim-cloud/declog/internal/net/
            - github.com/pilgrim-cloud/declog/internal/operator/domains
            - github.com/pilgrim-cloud/declog/internal/protocol/
            - github.com/pilgrim-cloud/declog/internal/protoenum
            - github.com/pilgrim-cloud/declog/internal/resumable
            - github.com/pilgrim-cloud/declog/internal/runloop
            - github.com/pilgrim-cloud/declog/internal/secrets
            - github.com/pilgrim-cloud/declog/internal/server/
            - github.com/pilgrim-cloud/declog/internal/simconfig
            - github.com/pilgrim-cloud/declog/internal/store/
            - github.com/pilgrim-cloud/declog/internal/tomlfile
            - github.com/pilgrim-cloud/declog/internal/version
            - github.com/pilgrim-cloud/declog/judge$
            - github.com/pilgrim-cloud/declog/judge/remote
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/keystore
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        client:
          files:
            - "${config-path}/{client,emergency,terraform}/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/attestor
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/client
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/clock
            - github.com/pilgrim-cloud/declog/internal/durable
            - github.com/pilgrim-cloud/declog/internal/net/discovery
            - github.com/pilgrim-cloud/declog/internal/net/identity
            - github.com/pilgrim-cloud/declog/internal/net/rpc
            - github.com/pilgrim-cloud/declog/internal/net/survey
            - github.com/pilgrim-cloud/declog/internal/operator/domains
            - github.com/pilgrim-cloud/declog/internal/rawproto
            - github.com/pilgrim-cloud/declog/internal/restrictiontext
            - github.com/pilgrim-cloud/declog/internal/secrets
            - github.com/pilgrim-cloud/declog/internal/store/search
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/internal/tomlfile
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/keystore
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/terraform
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        attestor:
          files:
            - "${config-path}/attestor/**"
            - "${config-path}/internal/attestor/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/attestor
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/attestor/
            - github.com/pilgrim-cloud/declog/internal/net/identity
            - github.com/pilgrim-cloud/declog/internal/s3credentials
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/internal/tomlfile
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/keystore
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        # The gateway and the examples use the public packages.
        gateway:
          files:
            - "${config-path}/internal/gateway/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/client
            - github.com/pilgrim-cloud/declog/emergency
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/gateway
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/internal/version
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        examples:
          files:
            - "${config-path}/examples/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/client
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/judge$
            - github.com/pilgrim-cloud/declog/judge/remote
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        operator:
          files:
            - "${config-path}/internal/operator/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/client
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/clock
            - github.com/pilgrim-cloud/declog/internal/durable
            - github.com/pilgrim-cloud/declog/internal/net/
            - github.com/pilgrim-cloud/declog/internal/operator/
            - github.com/pilgrim-cloud/declog/internal/protocol/
            - github.com/pilgrim-cloud/declog/internal/protoenum
            - github.com/pilgrim-cloud/declog/internal/rawproto
            - github.com/pilgrim-cloud/declog/internal/secrets
            - github.com/pilgrim-cloud/declog/internal/server/
            - github.com/pilgrim-cloud/declog/internal/simconfig
            - github.com/pilgrim-cloud/declog/internal/store/
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/judge$
            - github.com/pilgrim-cloud/declog/judge/remote
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/keystore
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/terraform
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        commands:
          files:
            - "${config-path}/internal/cli/*/**"
            - "!${config-path}/internal/cli/labcmd/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/client
            - github.com/pilgrim-cloud/declog/emergency
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/attestor/
            - github.com/pilgrim-cloud/declog/internal/cli/console
            - github.com/pilgrim-cloud/declog/internal/cli/readcmd
            - github.com/pilgrim-cloud/declog/internal/durable
            - github.com/pilgrim-cloud/declog/internal/gateway
            - github.com/pilgrim-cloud/declog/internal/logqueue
            - github.com/pilgrim-cloud/declog/internal/net/
            - github.com/pilgrim-cloud/declog/internal/operator/
            - github.com/pilgrim-cloud/declog/internal/runloop
            - github.com/pilgrim-cloud/declog/internal/secrets
            - github.com/pilgrim-cloud/declog/internal/server/
            - github.com/pilgrim-cloud/declog/internal/store/
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/internal/tomlfile
            - github.com/pilgrim-cloud/declog/judge/remote
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/keystore
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/terraform
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        lab:
          files:
            - "${config-path}/internal/lab/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/attestor
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/client
            - github.com/pilgrim-cloud/declog/emergency
            - github.com/pilgrim-cloud/declog/genesis
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/clock
            - github.com/pilgrim-cloud/declog/internal/durable
            - github.com/pilgrim-cloud/declog/internal/lab/
            - github.com/pilgrim-cloud/declog/internal/net/
            - github.com/pilgrim-cloud/declog/internal/operator/
            - github.com/pilgrim-cloud/declog/internal/protocol/
            - github.com/pilgrim-cloud/declog/internal/protoenum
            - github.com/pilgrim-cloud/declog/internal/require
            - github.com/pilgrim-cloud/declog/internal/runloop
            - github.com/pilgrim-cloud/declog/internal/server/
            - github.com/pilgrim-cloud/declog/internal/simconfig
            - github.com/pilgrim-cloud/declog/internal/store/
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/internal/tomlfile
            - github.com/pilgrim-cloud/declog/internal/version
            - github.com/pilgrim-cloud/declog/judge
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/keystore
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing
            - github.com/pilgrim-cloud/declog/terraform
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        # Only these files connect the lab to the production code.
        main:
          files:
            - "${config-path}/cmd/**"
            - "${config-path}/internal/cli/*.go"
            - "${config-path}/internal/cli/labcmd/**"
            - "!**/*test/*.go"
            - "!$test"
          list-mode: lax
          deny: *module
          allow:
            - github.com/pilgrim-cloud/declog/bundle
            - github.com/pilgrim-cloud/declog/client
            - github.com/pilgrim-cloud/declog/genesis$
            - github.com/pilgrim-cloud/declog/governance
            - github.com/pilgrim-cloud/declog/internal/attestor/
            - github.com/pilgrim-cloud/declog/internal/cli
            - github.com/pilgrim-cloud/declog/internal/durable
            - github.com/pilgrim-cloud/declog/internal/gateway
            - github.com/pilgrim-cloud/declog/internal/lab/
            - github.com/pilgrim-cloud/declog/internal/operator/
            - github.com/pilgrim-cloud/declog/internal/server/rationale
            - github.com/pilgrim-cloud/declog/internal/store/objectstore
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/internal/version
            - github.com/pilgrim-cloud/declog/justification
            - github.com/pilgrim-cloud/declog/policy
            - github.com/pilgrim-cloud/declog/proto/
            - github.com/pilgrim-cloud/declog/signing$
            - github.com/pilgrim-cloud/declog/validatorset
            - github.com/pilgrim-cloud/declog/verify
        # A new directory imports nothing of this module until it joins a layer.
        unassigned:
          files:
            - "$all"
            - "!${config-path}/{attestor,bundle,client,cmd,emergency,examples,genesis,governance,integration,judge}/**"
            - "!${config-path}/{justification,keystore,policy,proto,signing,terraform,validatorset,verify}/**"
            - "!${config-path}/internal/{attestor,cli,gateway,knownbug,lab,legacy,net,operator,protocol,require,server,store}/**"
            - "!${config-path}/internal/{clock,durable,logqueue,protoenum,rawproto,s3credentials,textfile,tomlfile,version,restrictiontext,resumable,runloop,secrets,simconfig}/**"
            - "!$test"
          deny: *module
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
