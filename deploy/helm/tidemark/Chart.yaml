apiVersion: v2
name: tidemark
description: Tidemark's store of five members, its routers and its balancer
version: 0.8.0
kubeVersion: ">=1.27.0-0"
