terraform {
  required_providers {
    aws = {
      source = "registry.terraform.io/hashicorp/aws"
    }
  }
}

provider "aws" {
  region                  = "eu-west-1"
  s3_use_path_style       = true
  skip_metadata_api_check = true
  max_retries             = 1
}

locals {
  # An empty string that is unknown while planning.
  unknown = substr(uuid(), 40, 1)
  read = {
    Effect    = "Allow"
    Action    = "s3:GetObject"
    Resource  = "arn:aws:s3:::logs/*"
    Condition = { DateLessThan = { "aws:CurrentTime" = timeadd(plantimestamp(), "8h") } }
  }
}
