#include "platform/etcd/etcd_store.h"

#include "platform/etcd/client.h"
#include "platform/os/thread_pool.h"

namespace quorra::inline platform {
namespace {

// A call takes several turns of a loop, and a new connection a dozen. On a loop that a crowd keeps
// busy, calls would time out, lose their connections and cost the lease (journal/crowds.md). They
// still begin on that loop, so one that hangs renews nothing.
class EtcdStore final : public MetaStore {
 public:
  EtcdStore(OsLoop& loop, const EtcdOptions& options)
      : callers_loop_(loop),
        prefix_("quorra/" + options.credentials.study_id + "/"),
        find_endpoints_(options.endpoints),
        client_(own_loop_,
                {options.credentials, [this] { return endpoints(); }, options.external}) {
    thread_.submit([this] { own_loop_.run(); });
  }
  ~EtcdStore() override { own_loop_.stop(); }

  void transact(Transaction transaction, std::function<void(std::optional<Result>)> done) override {
    // The gateway parses a value again for each object that it lies in.
    if (transaction.puts.size() == 1 && transaction.expect.empty() &&
        transaction.erase_prefixes.empty() && transaction.read_prefixes.empty()) {
      return call({.method = "kv/put",
                   .body = put_request(transaction.puts.front(), prefix_),
                   .repeatable = transaction.repeatable},
                  put_result, std::move(done));
    }
    call(
        {.method = "kv/txn",
         .body = transaction_request(transaction, prefix_),
         .repeatable = transaction.repeatable ||
                       (transaction.puts.empty() && transaction.erase_prefixes.empty())},
        [this](const Json& reply) { return transaction_result(reply, prefix_); }, std::move(done));
  }

  void grant_lease(Duration lifetime, std::function<void(std::optional<Lease>)> done) override {
    const auto whole_seconds = std::chrono::ceil<std::chrono::seconds>(lifetime).count();
    call({.method = "lease/grant", .body = {{"TTL", whole_seconds}}, .repeatable = true}, lease_in,
         std::move(done));
  }

  void renew_lease(Lease lease, std::function<void(std::optional<bool>)> done) override {
    call({.method = "lease/keepalive", .body = {{"ID", std::to_string(lease)}}, .repeatable = true},
         was_renewed, std::move(done));
  }

 private:
  // On its own thread. It gives those last found, and has them looked up for the next try.
  std::vector<std::string> endpoints() {
    callers_loop_.after({}, lifetime_.guard([this] {
      own_loop_.after({}, [this, found = find_endpoints_()] { endpoints_ = found; });
    }));
    return endpoints_;
  }

  template <class Read, class Answer>
  void call(EtcdClient::Request request, Read read, std::function<void(Answer)> done) {
    // What `done` has captured stays on the caller's thread.
    const auto waiting =
        waiting_.insert(waiting_.end(), std::make_shared<decltype(done)>(std::move(done)));
    auto finish = lifetime_.guard([this, waiting](Answer answer) {
      const auto done = std::static_pointer_cast<std::function<void(Answer)>>(*waiting);
      waiting_.erase(waiting);
      (*done)(std::move(answer));
    });
    own_loop_.after({}, [this, request = std::move(request), read, finish]() mutable {
      client_.call(std::move(request), read, [this, finish](Answer answer) {
        callers_loop_.after(
            {}, [finish, answer = std::move(answer)]() mutable { finish(std::move(answer)); });
      });
    });
  }

  OsLoop& callers_loop_;
  const std::string prefix_;
  const decltype(EtcdOptions::endpoints) find_endpoints_;
  std::vector<std::string> endpoints_;
  std::list<std::shared_ptr<void>> waiting_;
  Lifetime lifetime_;
  OsLoop own_loop_;
  EtcdClient client_;
  ThreadPool thread_{"etcd", 1};  // the last, so that it ends first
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
