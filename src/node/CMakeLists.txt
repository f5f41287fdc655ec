quorra_module(node quorra_supervisor quorra_plan quorra_etcd quorra_rank quorra_coordinator
              quorra_query quorra_launcher)
