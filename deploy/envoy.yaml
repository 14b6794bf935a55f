# UNTESTED: this file matches Envoy's v3 API, but no test runs Envoy.
#
# Envoy in front of three nodes. Replace the addresses.
#
# It passes on a client's close and never repeats a write, which keeps the writes of any client in
# order. Add no other `retry_on` condition, and no hedging.
static_resources:
  listeners:
    - name: coldtier
      address:
        socket_address: { address: 0.0.0.0, port_value: 8080 }
      filter_chains:
        - filters:
            - name: envoy.filters.network.http_connection_manager
              typed_config:
                "@type": type.googleapis.com/envoy.extensions.filters.network.http_connection_manager.v3.HttpConnectionManager
                stat_prefix: coldtier
                # A copy or a purge can take minutes.
                stream_idle_timeout: 3600s
                http_filters:
                  - name: envoy.filters.http.router
                    typed_config:
                      "@type": type.googleapis.com/envoy.extensions.filters.http.router.v3.Router
                route_config:
                  virtual_hosts:
                    - name: coldtier
                      domains: ["*"]
                      routes:
                        - match: { prefix: / }
                          route:
                            cluster: coldtier
                            timeout: 3600s
                            # Only a request that could not connect goes to another node.
                            retry_policy:
                              retry_on: connect-failure
                              num_retries: 2
                              host_selection_retry_max_attempts: 3
                              retry_host_predicate:
                                - name: envoy.retry_host_predicates.previous_hosts
                                  typed_config:
                                    "@type": type.googleapis.com/envoy.extensions.retry.host.previous_hosts.v3.PreviousHostsPredicate
  clusters:
    - name: coldtier
      connect_timeout: 2s
      # The defaults allow 1,024 connections and 3 concurrent retries. The nodes limit their load.
      circuit_breakers:
        thresholds:
          - { max_connections: 65536, max_pending_requests: 65536, max_requests: 65536, max_retries: 65536 }
      health_checks:
        - http_health_check: { path: /readyz/reads }
          interval: 1s
          no_traffic_interval: 1s
          timeout: 1s
          unhealthy_threshold: 2
          healthy_threshold: 1
      load_assignment:
        cluster_name: coldtier
        endpoints:
          - lb_endpoints:
              - endpoint: { address: { socket_address: { address: 10.0.0.1, port_value: 8080 } } }
              - endpoint: { address: { socket_address: { address: 10.0.0.2, port_value: 8080 } } }
              - endpoint: { address: { socket_address: { address: 10.0.0.3, port_value: 8080 } } }
