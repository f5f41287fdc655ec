#include "platform/etcd/etcd_store.h"

#include "platform/etcd/client.h"

namespace quorra::inline platform {
namespace {

class EtcdStore final : public MetaStore {
 public:
  EtcdStore(OsLoop& loop, const EtcdOptions& options)
      : prefix_("quorra/" + options.credentials.study_id + "/"), client_(loop, options) {}

  void transact(Transaction transaction, std::function<void(std::optional<Result>)> done) override {
    client_.call(
        {.method = "kv/txn",
         .body = transaction_request(transaction, prefix_),
         .repeatable = transaction.repeatable ||
                       (transaction.puts.empty() && transaction.erase_prefixes.empty())},
        [this](const Json& reply) { return transaction_result(reply, prefix_); }, std::move(done));
  }

  void grant_lease(Duration lifetime, std::function<void(std::optional<Lease>)> done) override {
    const auto whole_seconds = std::chrono::ceil<std::chrono::seconds>(lifetime).count();
    client_.call({.method = "lease/grant", .body = {{"TTL", whole_seconds}}, .repeatable = true},
                 lease_in, std::move(done));
  }

  void renew_lease(Lease lease, std::function<void(std::optional<bool>)> done) override {
    client_.call(
        {.method = "lease/keepalive", .body = {{"ID", std::to_string(lease)}}, .repeatable = true},
        was_renewed, std::move(done));
  }

 private:
  const std::string prefix_;
  EtcdClient client_;
};

}  // namespace

ExternalEtcd ExternalEtcd::from_environment() {
  const auto variable = [](const char* name) {
    const char* value = std::getenv(name);
    return value ? value : "";
  };
  return {variable("QUORRA_ETCD_USER"), variable("QUORRA_ETCD_PASSWORD"),
          variable("QUORRA_ETCD_CA_FILE"), variable("QUORRA_ETCD_CERTIFICATE_FILE"),
          variable("QUORRA_ETCD_KEY_FILE")};
}

std::unique_ptr<MetaStore> make_etcd_store(OsLoop& loop, EtcdOptions options) {
  return std::make_unique<EtcdStore>(loop, options);
}

}  // namespace quorra::inline platform
