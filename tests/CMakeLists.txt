find_package(GTest REQUIRED)
include(GoogleTest)

shardkeep_test(coding sk_coding)
shardkeep_test(world sim_etcd)
shardkeep_test(net sk_net)
shardkeep_test(model sim_model)
shardkeep_test(store sk_store sim_world)
