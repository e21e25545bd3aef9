#include "native/feed.h"

#include "capi/requests.h"
#include "client/feed.h"

namespace larch::python {
namespace {

// Lets other threads run while a feed waits, and signals' handlers now and then.
class Waiting {
 public:
  template <class Action>
  void run(const Action& action) {
    if (is_busy_) call_hook("fail", "(iy)", LARCH_INVALID, "a feed is for one thread at a time");
    is_busy_ = true;
    std::exception_ptr failure;
    state_ = PyEval_SaveThread();
    try {
      action();
    } catch (const std::exception&) {
      failure = std::current_exception();
    } catch (const Raised&) {
      failure = std::current_exception();
    }
    take_gil();
    is_busy_ = false;
    try {
      if (failure) std::rethrow_exception(failure);
    } catch (const Error& error) {
      call_hook("fail", "(iy)", static_cast<int>(error.status()), error.what());
    } catch (const std::runtime_error& error) {
      call_hook("fail", "(iy)", LARCH_UNAVAILABLE, error.what());
    }
  }

  void check_signals() {
    take_gil();
    const bool has_raised = PyErr_CheckSignals() < 0;
    state_ = PyEval_SaveThread();
    if (has_raised) throw Raised();
  }

  bool is_busy() const { return is_busy_; }

 private:
  void take_gil() {
    or_sleep_at_exit([this] { PyEval_RestoreThread(state_); });
  }

  bool is_busy_ = false;
  PyThreadState* state_ = nullptr;
};

struct OpenFeed {
  Waiting waiting;
  std::optional<Feed> feed;
  client::Origin origin;
  capi::Parts parts;
};

Object text_object(std::string_view text) {
  return own(PyUnicode_FromStringAndSize(text.data(), static_cast<Py_ssize_t>(text.size())));
}

Object next(PyObject* self, Args args) {
  OpenFeed& open = Boxed<OpenFeed>::of(self);
  const Timeout timeout = capi::timeout_of(integer_of(args[0]));
  const Change* change = nullptr;
  const auto take = [&] { change = open.feed->next(timeout); };
  open.waiting.is_busy() || open.origin.inherited() || open.feed->must_wait() ? open.waiting.run(take)
                                                                              : take();
  if (change == nullptr) return none();
  const Object ref = ref_object(open.parts.assign(change->key.bytes));
  const Object value = change->value ? value_object({change->value->data(), change->value->size()}) : none();
  return own(
      Py_BuildValue("(OOOssOdK)", text_object(change->verb).get(), ref.get(), value.get(),
                    text_of(change->position).c_str(), name_of_transaction(change->position).c_str(),
                    change->is_last ? Py_True : Py_False, seconds_in(change->time),
                    static_cast<unsigned long long>(change->session.value)));  // NOLINT(google-runtime-int)
}

Object position(PyObject* self, Args /*none*/) {
  OpenFeed& open = Boxed<OpenFeed>::of(self);
  std::string text;
  open.waiting.run([&] { text = open.feed->position(); });
  return text_object(text);
}

}  // namespace

Object open_feed(PyObject* /*module*/, Args args) {
  Arguments arguments;
  const std::string_view agents = capi::view_of(arguments.bytes(args[0]));
  const std::span<larch_ref> roots = arguments.each(args[1], &Arguments::ref);
  const Timeout timeout = capi::timeout_of(integer_of(args[4]));
  Object object = Boxed<OpenFeed>::make();
  OpenFeed& open = Boxed<OpenFeed>::of(object.get());
  FeedOptions options{.after = std::string(capi::view_of(arguments.bytes(args[2]))),
                      .follow = truth_of(args[3]),
                      .agents = sockets_in(agents),
                      .give_up_after = timeout.value_or(std::chrono::years(1)),
                      .on_wait = [&open] { open.waiting.check_signals(); }};
  open.waiting.run([&] {
    for (const larch_ref root : roots) options.roots.push_back(capi::key_of(root));
    open.feed.emplace(std::move(options));
  });
  return object;
}

void add_feed_type(PyObject* module) {
  Boxed<OpenFeed>::add_to(module, "larch._native.Feed",
                          {function<1, next>("next"), function<0, position>("position")});
}

}  // namespace larch::python
