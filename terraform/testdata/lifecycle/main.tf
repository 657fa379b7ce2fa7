terraform {
  required_providers {
    aws = {
      source = "registry.terraform.io/hashicorp/aws"
    }
  }
}

# The state also has a deposed object of this resource.
resource "aws_cloudwatch_log_group" "renamed" {
  name = "current"
}

moved {
  from = aws_cloudwatch_log_group.original
  to   = aws_cloudwatch_log_group.renamed
}

removed {
  from = aws_cloudwatch_log_group.forgotten
  lifecycle {
    destroy = false
  }
}

resource "terraform_data" "imported" {}

import {
  to = terraform_data.imported
  id = "imported"
}

resource "aws_vpc_security_group_egress_rule" "dependency" {
  security_group_id = "sg-1"
  ip_protocol       = "-1"
  cidr_ipv4         = "10.0.0.0/8"
}

# The dependency postpones the next three to the application of the plan.
data "aws_vpc_security_group_rule" "read" {
  security_group_rule_id = aws_vpc_security_group_egress_rule.dependency.id
}

data "aws_lambda_invocation" "invoked" {
  depends_on    = [aws_vpc_security_group_egress_rule.dependency]
  function_name = "invoked"
  input         = "{}"
}

ephemeral "aws_lambda_invocation" "invoked" {
  depends_on    = [aws_vpc_security_group_egress_rule.dependency]
  function_name = "invoked"
  payload       = "{}"
}
