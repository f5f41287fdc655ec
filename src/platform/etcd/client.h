#pragma once

#include <list>
#include <optional>

#include "platform/base/errors.h"
#include "platform/curl/client.h"
#include "platform/etcd/client_json.h"
#include "platform/etcd/etcd_store.h"

namespace quorra::inline platform {

// What issue_certificate() is asked for, by the study's own members and their clients.
constexpr std::string_view kEtcdPurpose = "etcd";

// Calls etcd's JSON gateway. It keeps to one endpoint for as long as that works.
class EtcdClient {
 public:
  struct Request {
    std::string method;  // such as "kv/txn"
    Json body = Json::object();
    // Whether it may be sent again when there is no telling if it took effect.
    bool repeatable = false;
    // Tries once, and logs no failure.
    bool once = false;
  };

  EtcdClient(OsLoop& loop, EtcdOptions options);

  // Gives `done` what `read` makes of the reply, or nothing, within a few seconds.
  template <class Read, class Done>
  void call(Request request, Read read, Done done) {
    start(std::move(request), [read, done = std::move(done)](const Json* reply) {
      std::optional<std::invoke_result_t<Read, const Json&>> result;
      try {
        if (reply) result = read(*reply);
      } catch (const CorruptData&) {  // As good as no reply.
      }
      done(std::move(result));
    });
  }

 private:
  struct Try {
    std::string endpoint;
    bool logging_in = false;
    std::optional<curl::Client::Call> http;
    std::optional<Timer> limit;
  };
  struct Call {
    Request request;
    std::function<void(const Json*)> done;
    Time last_start;       // no try begins after this
    std::list<Try> tries;  // under way; several only if the request is repeatable
    std::optional<Timer> next_try;
  };
  using TryRef = std::list<Try>::iterator;
  using CallRef = std::list<Call>::iterator;

  void start(Request request, std::function<void(const Json*)> done);
  void try_once(CallRef call);
  void on_response(CallRef call, TryRef attempt, const curl::Response& response);
  void on_refusal(CallRef call, TryRef attempt, int status, const std::string& message);
  void fail_over(CallRef call, TryRef attempt, bool may_have_acted, const std::string& problem);
  void retry_later(CallRef call, TryRef attempt, const std::string& problem);
  void give_up(CallRef call, const std::string& problem);
  void finish(CallRef call, const Json* reply);
  // Empty if none is known.
  std::string choose_endpoint();

  OsLoop& loop_;
  const EtcdOptions options_;
  curl::Client client_;
  std::string endpoint_;
  bool endpoint_failed_ = true;
  std::string token_;
  std::string logged_problem_;
  std::list<Call> calls_;
};

}  // namespace quorra::inline platform
