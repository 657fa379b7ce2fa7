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
    depguard:
      rules:
        protocol:
          files: ["**/internal/protocol/**", "!$test"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal/server", desc: protocol is the lowest layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/store", desc: protocol is the lowest layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/operator", desc: protocol is the lowest layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/lab", desc: protocol is the lowest layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/cli", desc: protocol is the lowest layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/net/transport", desc: protocol is the lowest layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/net/rpc", desc: protocol is the lowest layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/net/discovery", desc: protocol is the lowest layer }
            - { pkg: "os", desc: protocol does no I/O }
            - { pkg: "net$", desc: protocol does no I/O }
            - { pkg: "net/http", desc: protocol does no I/O }
            - { pkg: "syscall", desc: protocol does no I/O }
        net:
          files: ["**/internal/net/**", "!$test"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal/server", desc: net is below this layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/store", desc: net is below this layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/operator", desc: net is below this layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/lab", desc: net is below this layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/cli", desc: net is below this layer }
        store:
          files: ["**/internal/store/**", "!$test"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal/server", desc: store is below this layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/operator", desc: store is below this layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/lab", desc: store is below this layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/cli", desc: store is below this layer }
        server:
          files: ["**/internal/server/**", "!$test"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal/lab", desc: faults and simulated judges come in through node options }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/cli", desc: faults and simulated judges come in through node options }
            - { pkg: "github.com/pilgrim-cloud/declog/client", desc: a validator is no client }
        operator:
          list-mode: lax
          allow: [github.com/pilgrim-cloud/declog/internal/lab/workload] # Generated cases.
          files: ["**/internal/operator/**", "!$test"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal/lab", desc: operator is below this layer }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/cli", desc: operator is below this layer }
        lab:
          files: ["**/internal/lab/**", "!$test"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal/cli", desc: only cmd/declog imports cli }
        gateway:
          list-mode: lax
          allow: [github.com/pilgrim-cloud/declog/internal/textfile, github.com/pilgrim-cloud/declog/internal/version]
          files: ["**/internal/gateway/**", "!$test"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal", desc: the gateway is a client and uses only the public packages }
        gateway-importers:
          files: ["$all", "!**/internal/cli/gatewaycmd/**"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal/gateway", desc: only its command imports the gateway }
        attestor:
          list-mode: lax
          files: ["${config-path}/attestor/*.go", "**/internal/attestor/**", "!$test"]
          allow:
            - github.com/pilgrim-cloud/declog/internal/attestor
            - github.com/pilgrim-cloud/declog/internal/s3credentials
            - github.com/pilgrim-cloud/declog/internal/net/identity
            - github.com/pilgrim-cloud/declog/internal/textfile
            - github.com/pilgrim-cloud/declog/internal/tomlfile
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal", desc: the attestor is a client and uses only public packages and plain utilities }
        validator:
          files: ["**/internal/protocol/**", "**/internal/net/**", "**/internal/store/**", "**/internal/server/**", "!$test"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/attestor", desc: no validator imports the attestor }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/attestor", desc: no validator imports the attestor }
        public:
          files: ["**/bundle/*.go", "**/client/*.go", "**/emergency/*.go", "**/genesis/*.go", "**/governance/*.go", "**/justification/*.go", "**/policy/*.go", "**/signing/*.go", "**/validatorset/*.go", "**/verify/*.go", "!$test"]
          deny:
            - { pkg: "github.com/pilgrim-cloud/declog/internal/server", desc: a verifier needs no validator code }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/lab", desc: a verifier needs no validator code }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/cli", desc: a verifier needs no validator code }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/store/storage", desc: a verifier needs no validator code }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/store/archive", desc: a verifier needs no validator code }
            - { pkg: "github.com/pilgrim-cloud/declog/internal/protocol/ledger", desc: a verifier needs no validator code }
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
