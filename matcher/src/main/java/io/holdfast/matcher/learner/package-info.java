/** The node that applies the committed log without a vote. */
package io.holdfast.matcher.learner;
