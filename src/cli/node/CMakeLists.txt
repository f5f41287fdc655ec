quorra_module(quorra_cluster_custody quorra_study_sizing quorra_cluster_etcd quorra_rank quorra_coordinator
              quorra_api_service quorra_launcher quorra_cli_operate)
