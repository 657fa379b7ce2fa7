terraform {
  required_providers {
    aws = {
      source = "registry.terraform.io/hashicorp/aws"
    }
  }
}

resource "aws_security_group" "new" {
  name = "new"
  ingress {
    protocol         = "tcp"
    from_port        = 22
    to_port          = 22
    cidr_blocks      = ["0.0.0.0/0"]
    ipv6_cidr_blocks = ["::/0"]
  }
  egress {
    protocol    = "-1"
    from_port   = 0
    to_port     = 0
    cidr_blocks = ["10.0.0.0/8"]
  }
}

resource "aws_security_group" "updated" {
  name   = "updated"
  egress = []
  ingress {
    protocol    = "tcp"
    from_port   = 443
    to_port     = 443
    cidr_blocks = ["10.1.0.0/16", "10.3.0.0/16"]
  }
}

resource "aws_security_group_rule" "known" {
  security_group_id = "sg-1"
  type              = "egress"
  protocol          = "udp"
  from_port         = 53
  to_port           = 53
  cidr_blocks       = ["10.0.0.2/32"]
}

resource "aws_vpc_security_group_egress_rule" "provisioned" {
  security_group_id = "sg-1"
  ip_protocol       = "-1"
  cidr_ipv6         = "fd00::/8"
  provisioner "local-exec" {
    command = "true"
  }
}

resource "aws_iam_user_policy" "permanent" {
  user = "bob"
  policy = jsonencode({
    Version = "2012-10-17"
    Statement = [{
      Effect    = "Allow"
      Action    = "s3:GetObject"
      Resource  = "arn:aws:s3:::logs/*"
      Condition = { StringEquals = { "aws:Referer" = "unmarked-secret" } }
    }]
  })
}

resource "aws_cloudwatch_log_group" "replaced" {
  name = "renamed"
}

resource "aws_ssm_parameter" "password" {
  name        = "password"
  type        = "SecureString"
  value       = "marked-secret"
  description = "unmarked-secret"
}

output "declog_public" {
  value = ["aws_cloudwatch_log_group.replaced", "aws_security_group.updated"]
}
