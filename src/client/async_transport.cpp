#include "client/async_transport.h"

#include <fcntl.h>

#include <future>

#include "client/attach_config.h"
#include "client/failure.h"
#include "client/fork_gate.h"
#include "client/outbox.h"
#include "client/transport/attempt_link.h"
#include "platform/os/descriptor.h"
#include "platform/os/os_network.h"
#include "study/directory/contacts.h"

namespace quorra::client {
namespace {

constexpr Duration kDescriptorCheckPeriod = 5s;
constexpr uint32_t kChecksWithoutDescriptors = 6;

Descriptor spare_descriptor() { return Descriptor(::open("/", O_PATH | O_CLOEXEC)); }

}  // namespace

struct AsyncTransport::Links {
  Links(OsLoop& loop, const study::StudyDirectory& directory)
      : loop(loop),
        directory(directory),
        layout(directory.layout()),
        credentials(directory.credentials()),
        contacts(directory.path()) {}

  void take(std::vector<SlabValues> taken) {
    for (const SlabValues& one : taken) sends += !layout.fields[layout.field_of(one.slab)].derived;
    if (sender) sender->add(std::move(taken));
    if (attempt) attempt->advance(sends);
  }

  OsLoop& loop;
  const study::StudyDirectory directory;
  const study::Layout layout;
  const Credentials credentials;
  study::FileContacts contacts;
  std::optional<OsNetwork> network;
  std::optional<AttemptLink> attempt;
  std::optional<Ticker> trouble_ticker;
  std::optional<Sender> sender;
  std::optional<Ticker> descriptor_ticker;
  uint32_t checks_without_descriptors = 0;
  std::optional<Descriptor> for_last_words;
  std::optional<LeaderRequest<wire::Outcome>> abandon_request;
  std::optional<LeaderRequest<wire::Parameters>> parameters_request;
  uint32_t sends = 0;
  Outbox outbox{loop, std::bind_front(&Links::take, this)};
};

AsyncTransport::AsyncTransport(const study::StudyDirectory& directory)
    : io_thread_(IoThread::acquire()),
      links_(std::make_unique<Links>(io_thread_->loop(), directory)) {
  post([this, chosen = choose_relays()] {
    links_->network.emplace(links_->loop, links_->credentials)
        .call_through(
            [chosen, study = links_->contacts] { return chosen ? *chosen : study.relays(); });
    links_->network->share_keys_with_neighbours();
    links_->trouble_ticker.emplace(links_->loop, 500ms, [this] { look_for_trouble(); });
  });
}

void AsyncTransport::look_for_trouble() {
  if (const Token token = handlers_token_.exchange(0))
    abandon_now({token, std::string("the solver gave it up: ") + handlers_reason_.data()});
  if (!links_->attempt && !links_->parameters_request) return;
  const std::string trouble =
      links_->attempt ? links_->attempt->trouble() : links_->parameters_request.value().trouble();
  const bool study_gone = !trouble.empty() && links_->directory.is_gone();
  const std::lock_guard lock(mutex_);
  news_.trouble = trouble;
  news_.study_gone = study_gone;
}

AsyncTransport::~AsyncTransport() {
  room_to_close_ = Bytes();
  post([this] {
    links_.reset();
    update_news([this](News&) { closed_ = true; });
  });
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return closed_; });
}

void AsyncTransport::attach(const wire::Attach& attempt) {
  AttemptLink::Handlers handlers;
  handlers.on_admitted = [this](const wire::Admitted& admitted) {
    update_news([&](News& news) { news.admitted = admitted; });
  };
  handlers.on_directions = [this](const Directions& directions) {
    update_news([&](News& news) { news.directions = directions; });
  };
  handlers.on_outcome = [this](const wire::Outcome& outcome) { conclude(outcome); };
  post([this, attempt, handlers] {
    if (links_->attempt) return;
    links_->attempt.emplace(links_->loop, links_->network.value(), links_->contacts, attempt,
                            handlers);
  });
}

void AsyncTransport::seal(std::vector<uint32_t> rounded_fields,
                          std::vector<protocol::PlaceMesh> places) {
  post([this, rounded_fields, places] { links_->attempt.value().seal(rounded_fields, places); });
}

void AsyncTransport::note_unkept_send(std::optional<float> share) {
  post([this, share] {
    links_->attempt.value().advance(++links_->sends);
    if (share) links_->attempt->set_share(*share);
  });
}

std::optional<Directions> AsyncTransport::take_directions() {
  const std::lock_guard lock(mutex_);
  has_directions_ = false;
  return std::exchange(news_.directions, std::nullopt);
}

void AsyncTransport::start_sending(const wire::Routes& routes, Sender::Options options) {
  options.on_dropped = [this](size_t bytes) {
    update_news([&](News& news) { news.dropped_bytes += bytes; });
  };
  if (options.spill) {
    options.spill->on_freed = options.on_dropped;
    options.spill->on_failed = [this](const std::string& why) {
      std::fprintf(stderr,
                   "quorra: %s. The rest of this run stays in memory, beyond runs.client_memory.\n",
                   why.c_str());
      update_news([](News& news) { news.spill_failed = true; });
    };
  }
  post([this, routes, options] {
    links_->sender.emplace(links_->loop, links_->network.value(), links_->contacts, links_->layout,
                           routes, options);
    if (!links_->attempt) links_->for_last_words = spare_descriptor();
    links_->descriptor_ticker.emplace(links_->loop, kDescriptorCheckPeriod,
                                      [this, token = options.token] { check_descriptors(token); });
  });
}

// Only the first rank is awake in finish(), so the others can end it only through the leader.
void AsyncTransport::check_descriptors(Token token) {
  const bool starved = links_->sender && links_->sender->lacks_a_link() && !spare_descriptor();
  links_->checks_without_descriptors = starved ? links_->checks_without_descriptors + 1 : 0;
  if (links_->checks_without_descriptors != kChecksWithoutDescriptors) return;
  links_->for_last_words.reset();
  abandon_now({.token = token,
               .reason = "its solver has no file descriptors left for its links to the servers. "
                         "Raise `ulimit -n`, or close some files"});
}

void AsyncTransport::add(SlabValues slab, bool urgent) {
  links_->outbox.put(std::move(slab), urgent);
}

void AsyncTransport::follow(Directions directions) {
  post([this, directions = std::move(directions)] {
    if (links_->sender) links_->sender->follow(directions);
  });
}

std::vector<KeptSlab> AsyncTransport::kept_from(uint32_t sequence) {
  const auto list = std::make_shared<std::packaged_task<std::vector<KeptSlab>()>>([=, this] {
    std::vector<KeptSlab> slabs;
    links_->outbox.empty_out();
    for (uint32_t next = sequence; links_->sender && next < links_->sender->retention().end();)
      slabs.push_back(links_->sender->retention()[next++]);
    return slabs;
  });
  std::future slabs = list->get_future();
  post([list] { (*list)(); });
  return slabs.get();
}

void AsyncTransport::ask_for_parameters(RunId run) {
  post([this, run] {
    links_->parameters_request.emplace(links_->loop, links_->network.value(), links_->contacts,
                                       wire::GetParameters{run},
                                       [this](const wire::Parameters& answer) {
                                         update_news([&](News& news) { news.parameters = answer; });
                                       });
  });
}

void AsyncTransport::abandon(const wire::Abandon& abandon) {
  post([this, abandon] { abandon_now(abandon); });
}

void AsyncTransport::abandon_in_handler(Token token, std::string_view reason, Duration timeout) {
  if (std::exchange(has_heard_a_handler_, true)) return;
  reason.copy(handlers_reason_.data(), handlers_reason_.size() - 1);
  handlers_token_ = token;
  for (const Time end = Time::clock::now() + timeout; !is_over() && Time::clock::now() < end;)
    std::this_thread::sleep_for(10ms);
}

void AsyncTransport::abandon_now(const wire::Abandon& abandon) {
  links_->sender.reset();
  if (links_->attempt)
    return links_->attempt->abandon(abandon.reason, abandon.counts, abandon.bad_input,
                                    abandon.doubtful);
  links_->abandon_request.emplace(links_->loop, links_->network.value(), links_->contacts, abandon,
                                  [this](const wire::Outcome& outcome) { conclude(outcome); });
}

bool AsyncTransport::wait(Duration timeout, const std::function<bool(const News&)>& wanted) {
  const AtWork at_work(timeout == 0s);
  std::unique_lock lock(mutex_);
  // Even a wait of no time would cost a system call.
  if (wanted(news_)) return true;
  if (timeout > 0s && changed_.wait_for(lock, timeout, [&] { return wanted(news_); })) return true;
  if (!io_thread_->faulted()) return false;
  throw Failure{QUORRA_FAILED, "the thread that sends its values failed (" + io_thread_->fault() +
                                   "). Check the solver's limits on memory and open files"};
}

void AsyncTransport::update_news(const std::function<void(News&)>& change) {
  const std::lock_guard lock(mutex_);
  change(news_);
  has_outcome_ = news_.outcome.has_value();
  has_directions_ = news_.directions.has_value();
  changed_.notify_all();
}

void AsyncTransport::conclude(const wire::Outcome& outcome) {
  update_news([&](News& news) { news.outcome = outcome; });
  links_->sender.reset();
  links_->abandon_request.reset();
}

}  // namespace quorra::client
