version: v2
modules:
  - path: proto
lint:
  use:
    - STANDARD
  ignore_only:
    # GetEpochs returns EpochChain, and generated clients depend on that name.
    RPC_RESPONSE_STANDARD_NAME:
      - proto/declog/v1/api.proto
