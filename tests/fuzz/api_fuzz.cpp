// Requests about runs and settings, one on each line, are answered or refused, and never get a 5xx.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "api/service/model_routes.h"
#include "api/service/routes.h"
#include "harness.h"
#include "platform/http/text.h"
#include "protocol/ledger/ledger.h"
#include "small_study.h"

namespace quorra {
namespace {

// A line is the route's letter, then a target, a space and a body.
const std::map<char, void (*)(api::RouteContext&, const api::CallPtr&)> kRoutes = {
    {'a', api::get_attempts},  {'c', api::post_claims},  {'d', api::post_drain},
    {'e', api::get_epochs},    {'f', api::post_fences},  {'m', api::get_metrics},
    {'n', api::get_snapshot},  {'p', api::post_retries}, {'r', api::get_runs},
    {'o', api::get_model},     {'u', api::post_models},  {'s', api::get_status},
    {'t', api::post_settings}, {'x', api::post_pieces},  {'y', api::post_proposals},
    {'z', api::get_definition}};

// Publishes whatever it is given, at once.
class EagerCoordinator final : public coordinator::Coordinator {
 public:
  EagerCoordinator() : ledger_(small_study().layout.shards()) {
    ledger_.append({1,
                    {protocol::Settings{6, 3, 2}, protocol::Register{{"a"}},
                     protocol::Register{{"b"}}, protocol::Register{{"c"}}}});
  }

  void read(Reader reader) override { reader(&ledger_.appended()); }
  void submit(std::vector<protocol::Operation> operations, Reader reader) override {
    ledger_.append({1, std::move(operations)});
    read(std::move(reader));
  }
  void pin(Epoch, Duration) override {}
  void note_unreadable(const std::vector<Address>&, Time) override {}
  void note_launcher(const std::string&) override {}
  void note_unreachable(const std::string&) override {}
  std::optional<protocol::Head> published_head(uint64_t index) const override {
    return index <= ledger_.head().index ? std::optional(ledger_.head_at(index)) : std::nullopt;
  }
  void step_down() override {}
  coordinator::Health health() const override { return {}; }

 private:
  protocol::Ledger ledger_;
};

constexpr char kForNewline = '\xFE';

void ask(api::RouteContext& context, std::string_view line) try {
  if (line.empty() || !kRoutes.contains(line[0])) return;
  const auto [target, body] = http::cut(line.substr(1), ' ');
  http::Request request{.body = std::string(body)};
  if (line[0] == 'x')
    std::ranges::replace(request.body, kForNewline, '\n');  // a piece is raw bytes
  http::parse_target(target, request);
  const auto check = [answered = false](const http::Response& response) mutable {
    QUORRA_CHECK(std::exchange(answered, true) || response.status < 500);
  };
  const auto call = std::make_shared<api::Call>(request, check);
  call->health.serving = true;
  call->argument = request.path.substr(request.path.rfind('/') + 1);
  call->run_or_fail([&] { kRoutes.at(line[0])(context, call); });
  call->reply(api::Json{});  // it may be waiting for news
} catch (const http::Error&) {
}

}  // namespace

void fuzz(ByteView input) {
  OsLoop loop;
  EagerCoordinator coordinator;
  api::RouteContext context(small_study(), {"study", "secret"}, loop, coordinator, [] {});
  for (const std::string_view line : http::split(text_of(input), '\n')) ask(context, line);
}

std::vector<Bytes> fuzz_seeds() {
  const std::string definition = study::bytes_for_ledger({small_study().study.text});
  std::string piece = definition;
  std::ranges::replace(piece, '\n', kForNewline);
  const std::string edit =
      fmt::format("x/ {}\ny/ {}\nz/", piece,
                  api::Json{{"pieces", {checksum(bytes_of(definition))}}, {"first", true}}.dump());
  return {joined({bytes_of(edit)}), joined({bytes_of(R"(c/ {"count":2,"owner":"me"}
c/ {"claims":[{"run":5,"attempt":1,"owner":"me"}]}
f/ {"fences":[{"run":5,"attempt":1,"reason":"why","counts":false}]}
p/ {"runs":[5]}
t/ {"run_count":9,"concurrency":4,"max_attempts":1,"paused":true}
x/ 00
y/ {"pieces":[1],"edits":["0"],"revision":1,"concurrency":2}
y/ {"pieces":[],"first":true}
z/?unless=0
d/ {"rank":"a","draining":true}
a/?cursor=0&wait=1
r/?state=waiting&first=1&limit=2
r/5
n/?epoch=0&brief=true
u/ {"parts":{"runs.command":"01"},"same":true}
o/?epoch=0
e/
m/
s/)")})};
}

}  // namespace quorra
