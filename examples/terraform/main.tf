# plan.json is the output of `tofu show -json` for this configuration and the state in terraform.tfstate.
# The integration test of the package terraform regenerates it.

terraform {
  required_providers {
    aws = {
      source = "registry.terraform.io/hashicorp/aws"
    }
  }
}

variable "database_clients" {
  description = "With 0.0.0.0/0, the validators refuse the plan."
  default     = "10.20.0.0/16"
}

# The gate reads the tags of a rule's group and of a policy's role from the plan. Data sources would do as well.
resource "aws_security_group" "database" {
  name = "database"
}

resource "aws_iam_role" "analyst" {
  name = "analyst"
  assume_role_policy = jsonencode({
    Version   = "2012-10-17"
    Statement = [{ Effect = "Allow", Action = "sts:AssumeRole", Principal = { Service = "athena.amazonaws.com" } }]
  })
}

resource "aws_vpc_security_group_ingress_rule" "reporting" {
  security_group_id = aws_security_group.database.id
  ip_protocol       = "tcp"
  cidr_ipv4         = var.database_clients
  from_port         = 5432
  to_port           = 5432
}

resource "aws_iam_role_policy" "read_reports" {
  name_prefix = "read-reports-"
  role        = aws_iam_role.analyst.name
  policy = jsonencode({
    Version = "2012-10-17"
    Statement = [{
      Effect    = "Allow"
      Action    = ["s3:GetObject"]
      Resource  = "arn:aws:s3:::example-reports/*"
      Condition = { DateLessThan = { "aws:CurrentTime" = timeadd(plantimestamp(), "72h") } }
    }]
  })
}

# The state holds this repository, so the plan deletes it. Without the block, the gate would need the saved plan.
resource "aws_ecr_repository" "legacy" {
  count = 0
  name  = "legacy"
}
