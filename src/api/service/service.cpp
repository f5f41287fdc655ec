#include "api/service/service.h"

#include <fmt/format.h>

#include "api/client/access.h"
#include "api/client/tokens.h"
#include "api/service/bookmark.h"
#include "api/service/model_routes.h"
#include "api/service/page.h"
#include "api/service/routes.h"
#include "platform/http/framing.h"
#include "platform/http/server.h"
#include "platform/http/text.h"
#include "platform/os/descriptor_limit.h"
#include "study/descriptors.h"
#include "study/timeouts.h"

namespace quorra::api {
namespace {

constexpr std::string_view kViewPrefix = "/view/";
constexpr char kProofHeader[] = "Quorra-Proof";

struct Route {
  std::string method;
  std::string path;  // one that ends in a slash takes an argument
  std::vector<std::string> parameters;
  void (*answer)(RouteContext&, const CallPtr&);
  bool needs_leader = true;
};

template <RouteContext::MakeQuery make>
void answer_query(RouteContext& context, const CallPtr& call) {
  context.answer_query(call, make);
}

void get_leader(RouteContext& context, const CallPtr& call) {
  if (const auto leader = call->text("unreachable")) {
    if (call->request.from_guest) throw http::Error(403, "a viewer's token may only read.");
    context.note_unreachable(*leader);
  }
  // A viewer may say this too, since it counts only on this standby's own evidence. Nor is that
  // enough alone, for the fault may be the standby's, and nobody the worse for it.
  if (const auto leader = call->text("missed"); leader && context.relay_has_failed(*leader)) {
    context.note_unreachable(*leader);
  }
  const coordinator::Health& health = call->health;
  call->reply(Json{{"leading", health.leading},
                   {"leader", health.leader ? Json(health.leader->url) : Json()},
                   {"waiting_for", health.waiting_for}});
}

// Any coordinator describes the study. One that serves does so from its ledger as that is now.
void describe(RouteContext& context, const CallPtr& call, const Task& answer) {
  const Task begin = [=, &context] { context.offload(call, answer); };
  if (!call->health.serving) return begin();
  context.read(
      call, [begin](const protocol::LedgerState&) { begin(); }, begin);
}

void get_study(RouteContext& context, const CallPtr& call) {
  describe(context, call, [&context, call] {
    call->reply(http::Response{.payload = context.study_info.description()});
  });
}

void get_mesh(RouteContext& context, const CallPtr& call) {
  describe(context, call, [&context, call] {
    call->reply(http::Response{.content_type = http::kFramedType,
                               .payload = context.study_info.mesh(call->text("place"))});
  });
}

const std::vector<Route> kRoutes = {
    {"GET", "/v1/leader", {"unreachable", "missed"}, get_leader, false},
    {"GET", "/v1/study", {}, get_study, false},
    {"GET", "/v1/mesh", {"place"}, get_mesh, false},
    {"GET", "/v1/status", {}, get_status},
    {"GET", "/v1/metrics", {}, get_metrics},
    {"GET", "/metrics", {}, get_metrics},
    {"GET", "/v1/snapshot", {"epoch", "brief", "manifest"}, get_snapshot},
    {"GET", "/v1/manifest", {"epoch", "first", "parameters"}, get_manifest},
    {"GET", "/v1/holders", {"epoch"}, get_holders},
    {"GET", "/v1/model", {"epoch"}, get_model},
    {"GET", "/v1/epochs", {"first"}, get_epochs},
    {"GET", "/v1/table", {}, get_table},
    {"GET", "/v1/definition", {"unless"}, get_definition},
    {"GET",
     "/v1/maps/",
     {"statistics", "planes", "steps", "cells", "box", "manifest", "format", "epoch", "scenario",
      "compare_with", "weights", "weights_digest", "uncounted_runs"},
     answer_query<map_query>},
    {"GET", "/v1/accuracy", {"stride", "step", "epoch"}, answer_query<accuracy_query>},
    {"GET",
     "/v1/gauges/",
     {"cell", "gauges", "steps", "percentiles", "values", "manifest", "epoch", "scenario",
      "weights", "weights_digest"},
     answer_query<gauge_query>},
    {"GET",
     "/v1/values/",
     {"runs", "steps", "cells", "box", "epoch", "weights_digest"},
     answer_query<values_query>},
    {"GET",
     "/v1/weights",
     {"scenario", "weights", "weights_digest", "manifest", "epoch"},
     get_weights},
    {"GET",
     "/v1/hazard/",
     {"cell", "step", "scenario", "weights", "weights_digest", "manifest", "epoch"},
     answer_query<hazard_query>},
    {"GET", "/v1/tolerances", {"epoch"}, answer_query<tolerance_query>},
    {"GET", "/v1/convergence/", {"epoch", "scenario"}, answer_query<convergence_query>},
    {"GET", "/v1/runs", {"state", "first", "limit"}, get_runs},
    {"GET", "/v1/runs/", {}, get_runs},
    {"GET", "/v1/attempts", {"cursor", "wait", "owner"}, get_attempts},
    {"GET", "/v1/launcher", {}, get_launcher},
    {"POST", "/v1/leases", {}, post_leases},
    {"POST", "/v1/claims", {}, post_claims},
    {"POST", "/v1/models", {}, post_models},
    {"POST", "/v1/fences", {}, post_fences},
    {"POST", "/v1/cancellations", {}, post_cancellations},
    {"POST", "/v1/retries", {}, post_retries},
    {"POST", "/v1/settings", {}, post_settings},
    {"POST", "/v1/pieces", {}, post_pieces},
    {"POST", "/v1/proposals", {}, post_proposals},
    {"POST", "/v1/drain", {}, post_drain},
};

const Route& route_of(const http::Request& request) {
  const auto route = std::ranges::find_if(kRoutes, [&](const Route& one) {
    return one.path.ends_with('/') ? request.path.starts_with(one.path) : request.path == one.path;
  });
  if (route == kRoutes.end()) {
    throw http::Error(404,
                      fmt::format("there is no {}. See docs/reference/http-api.md.", request.path));
  }
  if (route->method != request.method) {
    throw http::Error(405, fmt::format("{} takes only {}.", request.path, route->method));
  }
  for (const auto& [name, value] : request.parameters) {
    if (name == kBookmarkParameter || name == kStandbysParameter) continue;
    if (route->parameters.empty()) throw http::Error(400, request.path + " takes no parameters.");
    parse_choice(name, "parameter", route->parameters);
  }
  return *route;
}

std::optional<http::Response> page_file(const http::Request& request) {
  static const std::map<std::string, std::string> kTypes = {
      {".html", "text/html; charset=utf-8"}, {".js", "text/javascript"}, {".css", "text/css"},
      {".json", "application/json"},         {".svg", "image/svg+xml"},  {".png", "image/png"}};
  const auto file = page_files().find(request.path == "/" ? "/index.html" : request.path);
  if (file == page_files().end() || request.method != "GET") return std::nullopt;
  const auto type = kTypes.find(std::filesystem::path(file->first).extension());
  return http::Response{.content_type = type == kTypes.end() ? http::kFramedType : type->second,
                        .text = std::string(file->second)};
}

http::ServerConfig server_config(const study::StudyDirectory& directory, const std::string& address,
                                 const std::string& host) {
  // No cookies are used, so letting a page read from any coordinator gives nothing away.
  return {.bind_address = address,
          .host = host,
          .credentials = directory.credentials(),
          .headers = {{"Access-Control-Allow-Origin", "*"},
                      {"Access-Control-Expose-Headers", kProofHeader},
                      {"Cache-Control", "no-store"},
                      {"Referrer-Policy", "no-referrer"},
                      {"X-Content-Type-Options", "nosniff"}},
          .most_connections = study::most_http_connections(descriptor_limit())};
}

// Names this process, unlike any that had its port before, or will have.
std::string new_instance(const std::string& url) {
  std::array<std::byte, 16> random = {};
  fill_random(random);
  return fmt::format("{} {:02x}", url, fmt::join(random, ""));
}

// A client that has only a token learns from this which authority to trust, before it sends that.
http::Error unauthorized(const ApiAccess& access, const std::string& instance) {
  http::Error error(401,
                    "this needs the study's secret, as a bearer token; or, in a browser, the link "
                    "that `quorra status` prints.");
  error.details = {{"authority", access.authority},
                   {"instance", instance},
                   {"signed_by_secret", signature(access.secret, "authority", access.authority)},
                   {"signed_by_viewer_token",
                    signature(viewer_token(access.secret), "authority", access.authority)}};
  return error;
}

http::Error bad_link(int status, const std::string& fault) {
  http::Error error(status, fault + " Copy the whole link that `quorra status` prints.");
  error.is_plain = true;
  return error;
}

}  // namespace

class QueryService::Router {
 public:
  Router(const study::StudyDirectory& directory, const study::Study& study,
         const std::string& bind_address, const std::string& host)
      : credentials_(directory.credentials()),
        shared_info_(std::make_shared<StudyInfo>(study, directory.layout(), directory)),
        server_(server_config(directory, bind_address, host)),
        viewer_token_(viewer_token(credentials_.secret)),
        instance_(new_instance(url())),
        unauthorized_(unauthorized(api_access(directory), instance_)) {}

  // Each calls the other from its own thread.
  ~Router() { server_.stop(); }

  const std::string& url() const { return server_.url(); }

  std::shared_ptr<const StudyInfo> study_info() const { return shared_info_; }

  void serve(Loop& loop, coordinator::Coordinator& coordinator) {
    context_.emplace(study_info_, credentials_, loop, coordinator,
                     [this] { server_.reclaim_payload(); });
    server_.start({[this](http::Request& request) { admit(request); },
                   [this](http::Request request, http::Reply reply) {
                     const auto call = std::make_shared<Call>(std::move(request), std::move(reply));
                     call->run_or_fail([&] { accept(call); });
                   }});
  }

 private:
  // It stands for the viewer's token, but only in this request, and at this process.
  void accept_signature(http::Request& request) const {
    const auto [given, nonce] = http::cut(request.bearer, '.');
    std::string what = fmt::format("{} {} {}", instance_, nonce, request.path);
    for (const auto& [name, value] : request.parameters) what += fmt::format(" {}={}", name, value);
    if (!same_token(given, signature(viewer_token_, "request", what))) return;
    request.answer_headers =
        fmt::format("{}: {}\r\n", kProofHeader, signature(viewer_token_, "answer", given));
    request.bearer = viewer_token_;
  }

  void admit(http::Request& request) const {
    if (request.path.starts_with(kViewPrefix)) {
      const std::string rest = request.path.substr(kViewPrefix.size());
      const auto [token, path] = http::cut(rest, '/');
      if (token == rest) throw bad_link(404, "This link is cut short, or lacks its last slash.");
      if (path.empty() && !same_token(token, viewer_token_) &&
          !same_token(token, credentials_.secret))
        throw bad_link(401, "This link is cut short, or is that of another study.");
      request.bearer = token;
      request.path = "/" + std::string(path);
      accept_signature(request);
    }
    if (same_token(request.bearer, credentials_.secret)) {
      if (request.encrypted) return;
      throw http::Error(403,
                        "the study's secret is not accepted over plain HTTP, where it would go to "
                        "whoever had taken a "
                        "stopped coordinator's port. Use https:// and trust the study's "
                        "authority.pem; or, to read, use the viewer token.");
    }
    if (!same_token(request.bearer, viewer_token_)) throw unauthorized_;
    if (request.method != "GET") throw http::Error(403, "a viewer's token may only read.");
    request.from_guest = true;
  }

  void accept(const std::shared_ptr<Call>& call) {
    if (auto file = page_file(call->request)) return call->reply(std::move(*file));
    const Route& route = route_of(call->request);
    call->argument = call->request.path.substr(route.path.size());
    context_->after({}, call, [this, call, &route] {
      const coordinator::Health& health = call->health = context_->health();
      if (!health.serving) study_info_.set_leading(false);
      const bool another_leads = !health.leading && health.leader && health.leader->url != url();
      // Only the leader is sure not to be behind a bookmark.
      const bool needs_leader =
          route.needs_leader || (route.answer != get_leader && call->text(kBookmarkParameter));
      if (needs_leader && another_leads && !call->request.relayed) return relay(route, *call);
      route.answer(*context_, call);
    });
  }

  void relay(const Route& route, const Call& call) {
    coordinator::Health health = call.health;
    health.waiting_for =
        fmt::format("the leader, {}, to answer or be replaced", health.leader->name);
    const bool is_status = route.answer == get_status;
    http::Response response = is_status
                                  ? http::json_response(status_without_ledger(study_info_, health))
                                  : unavailable(health).response();
    if (call.request.may_relay) {
      response.upstream = {health.leader->url,
                           call.request.from_guest ? viewer_token_ : credentials_.secret,
                           is_status ? study::kRelayedStatusTimeout : study::kRelayTimeout,
                           fmt::format("{}={}", kStandbysParameter, health.published),
                           [this, url = health.leader->url] { context_->note_failed_relay(url); }};
    }
    call.reply(std::move(response));
  }

  const Credentials credentials_;
  const std::shared_ptr<const StudyInfo> shared_info_;
  const StudyInfo& study_info_ = *shared_info_;
  http::Server server_;
  const std::string viewer_token_;
  const std::string instance_;
  const http::Error unauthorized_;
  std::optional<RouteContext> context_;
};

QueryService::QueryService(const study::StudyDirectory& directory, const study::Study& study,
                           const std::string& bind_address, const std::string& host)
    : router_(std::make_unique<Router>(directory, study, bind_address, host)) {}

QueryService::~QueryService() = default;

const std::string& QueryService::url() const { return router_->url(); }

std::function<wire::Parameters()> QueryService::find_parameters(
    const protocol::LedgerState& published, RunId run) const {
  router_->study_info()->follow(published);
  return [info = router_->study_info(), count = published.settings().run_count, run] {
    try {
      if (run >= count) throw UserError(fmt::format("the study has only {} runs.", count));
      return wire::Parameters{info->parameters_for_solver(run, count)};
    } catch (const std::exception& error) {
      return wire::Parameters{.problem = error.what()};
    }
  };
}

void QueryService::serve(Loop& loop, coordinator::Coordinator& coordinator) {
  router_->serve(loop, coordinator);
}

}  // namespace quorra::api
